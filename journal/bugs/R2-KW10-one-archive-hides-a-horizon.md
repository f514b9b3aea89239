# One archive made the SDK's balance a bare wrong figure

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** The bank gave a horizon, one archive of three claimed a skip, and `balance` gave too little with no error.

**Cause.** Any one archive could excuse the horizon.

**Fix.** That takes as many as any other word of the archives.

**Tests.** "gives no bare balance because one archive…" in `standing.test.ts`.

**What it costs.** While only a minority has skipped, `balance` throws `catching_up` for as long as the bank gives a horizon.
