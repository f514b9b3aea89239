# Rust and the SDK differed on three JSON wrappers of a true proof

- **Found by:** a tester of the core (a model).
- **How it showed:** a list passed only in Rust. A repeated member, or a `receipt` that was a number, passed only in the SDK. No false proof passed.
- **Cause:** Rust read the JSON into a struct, which has rules of its own.
- **Fix:** it reads a plain value, as the SDK does.
- **Test:** three cases of `vectors/pasted.jsonl`.
