import { deepEqual } from "node:assert/strict";
import { test } from "node:test";
import { base64, hex } from "@scure/base";
import { ask } from "../src/client/findings.js";
import { endOf, holdupOf } from "../src/client/outcome.js";
import { decode, encode } from "../src/protocol/codec.js";
import { Payment, paymentId } from "../src/protocol/payment.js";
import { liar, says } from "./liar.js";
import { cases, network } from "./vectors.js";

test("an archive has caught up only as far as the page that has a pending payment says", async (t) => {
  const [{ terms }] = cases("payments.jsonl");
  const archive = await liar(t, (response) => {
    const page = response.req.url?.includes("cursor=1-1")
      ? { next: null, caught_up_to: 5 }
      : { next: "1-1", caught_up_to: 2 ** 52 };
    says(200, { payments: [], horizon: null, ...page })(response);
  });
  const till = { network, account: terms.payee, archives: [archive], signal: t.signal };
  const request = { reference: "tea.k3vq7zj2m5xwd", amount: "1", openedAt: 0, expiresAt: 9, candidates: [] };
  const findings = await ask(till, request, 0, 60_000);
  deepEqual(findings, [{ payments: [], wasExpired: false, caughtUpTo: 5, hasHorizon: false }]);
});

test("a till asks only for the right payments and its own keeps", async (t) => {
  const [{ terms }] = cases("payments.jsonl");
  const asked: (string | null)[][] = [];
  const archive = await liar(t, (response) => {
    const query = new URLSearchParams(response.req.url?.split("?")[1]);
    asked.push(["payee", "amount", "cancels_of"].map((name) => query.get(name)));
    says(200, { payments: [], horizon: null, next: null, caught_up_to: 5 })(response);
  });
  const till = { network, account: terms.payee, archives: [archive], signal: t.signal };
  const request = { reference: "tea.k3vq7zj2m5xwd", amount: "7", openedAt: 0, expiresAt: 9, candidates: [] };
  await ask(till, request, 0, 60_000);
  deepEqual(asked, [
    [terms.payee, "7", null],
    [null, null, terms.payee],
  ]);
});

test("a search that a pending payment holds back says so, and is not waited for", async (t) => {
  const [{ terms }] = cases("payments.jsonl");
  const request = { reference: "tea.k3vq7zj2m5xwd", amount: "1", openedAt: 0, expiresAt: 9, candidates: [] };
  let asked = 0;
  const archive = await liar(t, (response) => {
    const caught_up_to = response.req.url?.includes("payee=") ? 5 : 2 ** 52;
    asked++;
    says(200, { payments: [], horizon: null, next: null, caught_up_to })(response);
  });
  const till = { network, account: terms.payee, archives: [archive], signal: t.signal };
  const findings = await ask(till, request, endOf(request), 10_000);
  const holdups = [findings, []].map((it) => holdupOf(request, endOf(request), it)?.for);
  deepEqual([asked, holdups], [4, ["payment", "archives"]]);
});

test("a search that outlasts its callers goes on where it stood, and fetches no receipt that the till has had", async (t) => {
  const known = decode(Payment, hex.decode(cases("payments.jsonl")[0].bytes));
  const reference = "tea.k3vq7zj2m5xwd";
  known.terms.reference = new TextEncoder().encode(reference);
  const [{ payee, amount }, asked] = [known.terms, [] as number[]];
  const payments = [{ payment: base64.encode(encode(Payment, known)) }];
  const archive = await liar(t, (response) => {
    const query = new URLSearchParams(response.req.url?.split("?")[1]);
    const page = Number(query.get("cursor"));
    const list = query.has("payee") ? { payments, next: page < 9 ? String(page + 1) : null } : {};
    if (!query.has("cancels_of")) asked.push(page);
    setTimeout(
      says(200, { payments: [], next: null, horizon: null, caught_up_to: 5, ...list }),
      30,
      response,
    );
  });
  const till = { network, account: payee, archives: [archive], signal: t.signal };
  const candidates = [{ id: paymentId(network, known.terms), isOut: true }];
  const request = { reference, amount: String(amount), openedAt: 0, expiresAt: 0, candidates };
  while (asked.length < 11 && (await ask(till, request, 5, 20))[0]?.caughtUpTo !== 5);
  deepEqual(asked.slice(0, 10), [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
});

test("an archive that takes too long over an answer is given longer", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(globalThis, "fetch", async (_: string, { signal }: RequestInit) => {
    t.mock.timers.tick(15_000);
    // For the pause before the next try.
    if (signal?.aborted) setImmediate(() => t.mock.timers.tick(2000));
    signal?.throwIfAborted();
    return Response.json({ payments: [], horizon: null, next: null, caught_up_to: 5 });
  });
  const [{ terms }] = cases("payments.jsonl");
  const till = { network, account: terms.payee, archives: ["http://slow"], signal: t.signal };
  const request = { reference: "tea.k3vq7zj2m5xwd", amount: "1", openedAt: 0, expiresAt: 0, candidates: [] };
  deepEqual((await ask(till, request, 5, 600_000))[0]?.caughtUpTo, 5);
});
