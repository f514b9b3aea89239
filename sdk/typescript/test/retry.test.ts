import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { attemptAt, patienceAfterBusyHedgeMs } from "../src/client/retry.js";

test("only the last hedge's refusal shortens the wait, and never to within the first second", () => {
  equal(patienceAfterBusyHedgeMs(710, 600), 600);
  equal(attemptAt(710 + (patienceAfterBusyHedgeMs(710, 0) ?? 0), false), "backlog");
  const ignored = [
    patienceAfterBusyHedgeMs(610, 300),
    ...[4000, undefined].map((it) => patienceAfterBusyHedgeMs(710, it)),
  ];
  deepEqual(ignored, [undefined, undefined, undefined]);
});
