# A retired key that leaks counts among the f for good (no fix is possible)

- **Found by:** the author of changes of keys (a model).
- **How it showed:** a quorum of leaked old keys can sign a backdated receipt or an amendment.
- **Cause:** a receipt must verify offline and for ever, from its bytes and a network file.
- **Fix:** none is possible while that is promised. Take one history in which the old keys signed some bytes in their time, and another in which a thief signs the same bytes later. A verifier has the same input in both, and must accept the first. Keys that evolve do not help, since the copy that leaks is the one of that time. Only a commitment to all of history under the new keys tells the two apart, and every old receipt would then need a new proof from an archive. Whoever holds only the founding file knows of no new key at all. [What was bounded](../protocol/keys.md) is their power over new payments.
- **Test:** the story `retired-keys-can-do-no-harm` covers that bound.
- **Cost:** none.
