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

test("a stale archive that answers first does not hide a later suspension", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let wake = () => {};
  const amended = new Promise<void>((resolve) => {
    wake = resolve;
  });
  t.mock.method(globalThis, "fetch", async (url: string, { signal }: RequestInit) => {
    if (url.startsWith("http://stale")) return Response.json(2);
    await amended;
    t.mock.timers.tick(300);
    signal?.throwIfAborted();
    return Response.json(3);
  });
  let version = 1;
  const amend = (newer: number) => {
    version = Math.max(version, newer);
    wake();
  };
  const network = {
    archives: [{ http: "http://stale" }, { http: "http://far" }],
    amend,
  } as unknown as Network;
  await fetchAmendments(network, [0], undefined, () => version === 2);
  equal(version, 3);
});

test("an amendment is taken from an archive that may lack a newer one", async (t) => {
  t.mock.method(globalThis, "fetch", async () =>
    Response.json({ code: "catching_up", retry: true, held: 3 }, { status: 503 }),
  );
  const amend = t.mock.fn();
  await fetchAmendments({ archives: [{ http: "http://restarted" }], amend } as unknown as Network, [0]);
  equal(amend.mock.calls[0]?.arguments[0], 3);
});
