// The poll of the archives: the shared vectors, and questions to archives that hang, are dead, or have lost history.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { type TestContext, test } from "node:test";
import { accountOf, SecretKey } from "@tallyline/sdk";
import { fetchReceipt, fetchTime } from "../src/client/archives.js";
import { Nodes } from "../src/client/nodes.js";
import { type Coverage, coverageOf, Poll } from "../src/client/poll.js";
import { fetchPayBacks } from "../src/client/search.js";
import type { Terms } from "../src/protocol/payment.js";
import { Archives } from "../src/till/archives.js";
import { Driver } from "../src/wallet/driver.js";
import { inMemory } from "./devnet.js";
import { EMPTY, liar, says } from "./liar.js";
import { cases, network } from "./vectors.js";

const ID = "ab".repeat(32);
const { signal } = new AbortController();
const [DEAD, WHOLE] = [says(502, ""), says(200, EMPTY)];

const serve = (t: TestContext, answers: ((response: ServerResponse) => unknown)[]) =>
  Promise.all(answers.map((answer) => liar(t, answer)));

test("polls end as the vectors say", () => {
  const shown = (it?: Coverage) =>
    it
      ? {
          horizon: it.wholeSince ? it.wholeSince - 1 : null,
          caught_up_to: it.completeUntil,
          fresh: it.isFresh,
        }
      : null;
  const polls = cases("polls.jsonl").filter((it) => it.answers);
  ok(polls.length > 0);
  for (const { name, listed, need, seeks_proof, answers, decided_after, expect } of polls) {
    const poll = new Poll<true>(listed, need, seeks_proof);
    let decidedAfter = poll.isDecided ? 0 : null;
    for (const [at, it] of answers.entries()) {
      poll.handleAnswer(it.archive, it.failed ? undefined : it.found ? { found: true } : coverageOf(it));
      decidedAfter ??= poll.isDecided ? at + 1 : null;
    }
    const end = poll.end();
    const verdict = {
      verdict: end.is,
      ...(end.is === "absent" && { coverage: shown(end.coverage) }),
      ...(end.is === "unknown" && { why: end.why, heard: end.heard, of_all: shown(end.ofAll) }),
    };
    deepEqual([decidedAfter, verdict], [decided_after, expect], name);
  }
});

// No timer fires here, so a question that waited for the hung archive would never end.
test("a hung archive of three delays no answer", { timeout: 60_000 }, async (t) => {
  const [clock, unseen] = [{ now: 7 }, { code: "unknown_payment", caught_up_to: 9, horizon: null }];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(globalThis, "fetch", async (url: string, { signal }: RequestInit) => {
    if (url.startsWith("http://hung"))
      await new Promise((_, reject) => signal?.addEventListener("abort", reject));
    return url.endsWith("/status") ? Response.json(clock) : Response.json(unseen, { status: 404 });
  });
  const archives = ["http://hung", "http://a", "http://b"];
  equal(await fetchTime(archives, signal), 7n);
  equal(await fetchReceipt(network, archives, ID), undefined);
});

test("archives that have lost history, or lack votes, do not rule out a dead one's receipt", async (t) => {
  for (const problem of [
    { code: "unknown_payment", caught_up_to: 9, horizon: 7 },
    { code: "not_confirmed" },
  ]) {
    const lacking = says(404, problem);
    await rejects(fetchReceipt(network, await serve(t, [lacking, lacking, DEAD]), ID), {
      code: "no_archive",
    });
    equal(await fetchReceipt(network, await serve(t, [lacking, lacking, lacking]), ID), undefined);
  }
});

test("half of the archives show neither that a bill is unpaid nor that nothing went back", async (t) => {
  const key = SecretKey.generate();
  const account = accountOf(0, key.publicKey);
  const original = { id: ID, terms: { payer: account, payee: account, amount: 5n, issuedAt: 9n } as Terms };
  for (const [answers, isSure] of [
    [[WHOLE, DEAD], false],
    [[WHOLE, WHOLE, DEAD, DEAD], false],
    [[WHOLE, WHOLE, DEAD], true],
  ] as const) {
    const archives = await serve(t, [...answers]);
    const driver = new Driver({ network, key, journal: inMemory(), archives, gateways: archives }, account);
    t.after(() => driver.stop(undefined));
    const isAll = await fetchPayBacks(network, archives, original, new Map(), 60_000);
    deepEqual([(await driver.look()) !== undefined, isAll], [isSure, isSure]);
  }
});

test("a till counts an archive's fresh list only if that same archive has lost nothing", async () => {
  const pages = { cut: {}, whole: { fresh: true }, holed: { fresh: true, horizon: 9 } };
  const archives = new Archives(new Nodes(network, { archives: Object.keys(pages) }));
  const find = async (url: string) => coverageOf(pages[url as keyof typeof pages]);
  equal(await archives.confirm(9n, find, 0, signal), false);
  equal(await archives.confirm(10n, find, 0, signal), true);
});
