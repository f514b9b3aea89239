# T10. After a new key, the SDK's till forgot its sales

Status: fixed

**Found by.** A tester of the SDK (a model).

**How it showed.** Paid sales had no outcome or expired, every taking was `unrequested`, and a duplicate stayed.

**Cause.** The till knew only its present key's request secret, and rebuilt its orders with that.

**Fix.** The journal keeps every secret. The till makes requests with the present one, and recognises with all. It recognises a request that it holds with none, which serves a journal from before this fix.
When it learns another secret it goes back over what it had passed. The same order with the same dates gives the request that it already has.

**Tests.** In `sdk/typescript/test/several-tills.test.ts`: "a new key loses no sale", with and without saved secrets, and "a till that learns a secret late".

**Cost.** The journal now holds the secret, which can make requests and cannot spend. Its index is made again once. A journal that never saw the earlier key must be given its secret to know other tills' earlier sales.
