import { equal, throws } from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { readStatement } from "../src/index.js";

const statements = readFileSync(new URL("../../../vectors/statements.jsonl", import.meta.url), "utf8")
  .trim()
  .split("\n");

test("a statement has the hash that Rust gives it, and is refused once a figure is changed", () => {
  for (const text of statements) {
    equal(readStatement(text).positions[1]?.net, 2n ** 70n - 1n);
    const shifted = text
      .replace(/"(paid|received)":1,/g, '"$1":2,')
      .replaceAll(`${2n ** 70n - 1n}`, `${2n ** 70n - 2n}`);
    for (const edited of [
      shifted,
      text.replace('"net":-1', '"net":-'),
      text.replace('"payments":300', '"payments":3'),
    ])
      throws(() => readStatement(edited), { code: "changed_statement" });
  }
  for (const text of ["", "{}", "null", "[1]"]) throws(() => readStatement(text), { code: "malformed" });
});
