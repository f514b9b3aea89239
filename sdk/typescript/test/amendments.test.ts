// Asking for amendments, in virtual time.

import { equal } from "node:assert/strict";
import { test } from "node:test";
import { fetchAmendments, type Network } from "@tallyline/sdk";

test("an archive has as long for its amendments as for any other answer", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(globalThis, "fetch", async (_: string, { signal }: RequestInit) => {
    t.mock.timers.tick(2900);
    signal?.throwIfAborted();
    return Response.json({});
  });
  const network = { archives: [{ http: "http://slow" }], amend: () => true } as unknown as Network;
  equal(await fetchAmendments(network, [0]), true);
});

test("an archive that waits for another has still answered", async (t) => {
  t.mock.method(globalThis, "fetch", async () =>
    Response.json({ code: "catching_up", retry: true }, { status: 503 }),
  );
  const network = { archives: [{ http: "http://restarted" }] } as unknown as Network;
  equal(await fetchAmendments(network, [0]), true);
});
