// The golden cases of a sale's judgement.

import { deepEqual, equal, ok } from "node:assert/strict";
import { test } from "node:test";
import { giveUpMark, isRevocable, parseReference } from "../src/protocol/request.js";
import { isRuledOut, judge, toRefund } from "../src/till/sale.js";
import { cases } from "./vectors.js";

/** A case as the SDK spells it: in camel case, with bigints, and with no null but `returned`. */
function respelled(given: object) {
  const text = JSON.stringify(given).replace(/_([a-z])(?=[a-z_]*":)/g, (_, letter) => letter.toUpperCase());
  return JSON.parse(text, (name, value) =>
    typeof value === "number" ? BigInt(value) : name === "returned" ? value : (value ?? undefined),
  );
}

test("each sale gets its verdict", () => {
  for (const { name, sale, verdict } of cases("sales.jsonl").map(respelled))
    deepEqual(judge(sale), verdict, name);
});

test("a label stands for one payment or for none", () => {
  for (const given of cases("refunds.jsonl").map(respelled))
    deepEqual(toRefund(given.sale, given.returnedByBank), given.toRefund, given.name);
});

test("giving up has its marks, and is ruled out in time", () => {
  for (const given of cases("giving-up.jsonl").map(respelled)) {
    if (!given.reference) {
      equal(isRuledOut(given.endedAt, given.notices, Number(given.caughtUpTo)), given.isRuledOut);
      continue;
    }
    const name = parseReference(Buffer.from(given.reference));
    ok(name);
    equal(isRevocable(name), given.isRevocable);
    for (const step of ["notice", "decision"] as const) equal(giveUpMark(step, given.reference), given[step]);
  }
});
