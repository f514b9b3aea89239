import { deepEqual, equal, ok } from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { hex } from "@scure/base";
import {
  accountOf,
  Body,
  checkProof,
  decode,
  encode,
  Network,
  order,
  Payment,
  parseAccount,
  parseRequest,
  Quorum,
  requestUri,
  SecretKey,
  signPayment,
  type Verdict,
  verifyAmendment,
  verifyPayment,
  verifyProof,
} from "@tallyline/sdk";
import { Ballot, choiceAt, firstYesAt } from "../src/protocol/ballot.js";
import { SignedExpiry, verifyExpiry } from "../src/protocol/expiry.js";
import { Path, pathRoot, treeRoot } from "../src/protocol/merkle.js";
import { OutageNotice, outageLastedUntil } from "../src/protocol/outage.js";
import { openParcel, Parcel, verifyParcel } from "../src/protocol/parcel.js";
import { fitOf, makeRequest, requestSecretOf, stemOf } from "../src/protocol/request.js";
import { areRivals, runOf } from "../src/protocol/rivals.js";
import { claims, quickly, signatureHolds } from "../src/protocol/signature.js";
import { stampLeaf } from "../src/protocol/vote.js";
import { cases, network, outcome, read, withArchives } from "./vectors.js";

const number = (time: bigint | null) => (time === null ? null : Number(time));

test("network files", () => {
  for (const { name, toml, expect } of cases("networks.jsonl")) {
    const made = outcome(() => Network.fromToml(toml));
    deepEqual(
      "id" in made ? { id: made.id, quorum: made.quorum.size, support: made.quorum.support } : made,
      expect,
      name,
    );
  }
  for (const text of ["", "name = ", 'name = "x"\nvalidators = [1]\nbanks = [1]']) {
    deepEqual(
      outcome(() => Network.fromToml(text)),
      { error: "malformed" },
    );
  }
});

const termsOf = (payment: string) => decode(Payment, hex.decode(payment)).terms;

test("requests' secrets and references", () => {
  for (const { seed, secret, payee, amount, label, expires_at, lifetime_s, expect } of cases(
    "references.jsonl",
  )) {
    const name = { stem: stemOf(label), expiresAt: BigInt(expires_at), lifetimeS: lifetime_s };
    deepEqual(
      [requestSecretOf(new SecretKey(seed)), makeRequest(secret, payee, BigInt(amount), name).reference],
      [secret, expect],
    );
  }
});

test("right payments", () => {
  for (const { name, secret, payee, payment, expect } of cases("fits.jsonl"))
    equal(fitOf(secret, payee, termsOf(payment)), expect, name);
});

test("expiry statements", () => {
  for (const { name, archives, uri, statements, expect } of cases("expiries.jsonl")) {
    const verify = (bytes: string) =>
      verifyExpiry(
        withArchives(archives),
        parseRequest(network, uri),
        decode(SignedExpiry, hex.decode(bytes)),
      );
    const verdicts = (statements as string[]).map((bytes) => outcome(() => verify(bytes)));
    const each = verdicts.map((it) => (typeof it === "number" ? "ok" : it.error));
    deepEqual(
      { each, expired: new Set(verdicts.filter((it) => typeof it === "number")).size >= 2 },
      expect,
      name,
    );
  }
});

test("notices of an outage", () => {
  for (const { name, archives, bytes, expect } of cases("outages.jsonl")) {
    const until = outageLastedUntil(withArchives(archives), decode(OutageNotice, hex.decode(bytes)));
    equal(until === undefined ? null : Number(until), expect.lasted_until, name);
  }
});

test("rivals and runs", () => {
  for (const { name, first, second, expect } of cases("rivals.jsonl"))
    equal(first !== second && areRivals(termsOf(first), termsOf(second)), expect, name);
  type Given = { payee: string; reference: string; range: { start: number; end: number } };
  const placed = ({ payee, reference, range }: Given) => ({
    payee,
    reference: hex.decode(reference),
    start: BigInt(range.start),
    end: BigInt(range.end),
  });
  for (const { bills, expect } of cases("runs.jsonl")) equal(runOf(bills.map(placed)), expect);
});

test("ballots", () => {
  for (const { name, bytes, expect } of cases("ballots.jsonl")) {
    const read = outcome(() => {
      const ballot = decode(Ballot, hex.decode(bytes));
      const votes = [0, 1, 2, 3].map((at) =>
        choiceAt(ballot, at) === "yes" ? (firstYesAt(ballot, at) ?? 99) : (choiceAt(ballot, at) ?? "-"),
      );
      return {
        round: ballot.round,
        leaf: stampLeaf({ bundle: "00".repeat(32), ballot }),
        votes: votes.join(" "),
      };
    });
    deepEqual(read, expect, name);
  }
});

test("payment requests", () => {
  for (const { name, uri, expect } of cases("requests.jsonl")) {
    const read = outcome(() => {
      const request = parseRequest(network, uri);
      const { payee, amount, reference, expiresAt } = request;
      return {
        payee,
        amount: String(amount),
        reference,
        expires_at: Number(expiresAt),
        uri: requestUri(network, request),
      };
    });
    deepEqual(read, expect, name);
  }
  deepEqual(
    [1250n, 5n].map((amount) => network.format(amount)),
    ["12.50 EUR", "0.05 EUR"],
  );
});

test("addresses", () => {
  for (const { name, address, expect } of cases("addresses.jsonl")) {
    deepEqual(
      outcome(() => parseAccount(address)),
      expect,
      name,
    );
    if (!expect.error) equal(accountOf(expect.bank, expect.key), address, name);
  }
});

test("amendments", () => {
  for (const { name, signed, expect } of cases("amendments.jsonl")) {
    const amended = Network.fromToml(read("network.toml"));
    const taken = outcome(() => {
      amended.amend(signed);
      const { bank, key, suspended } = signed.amendment;
      if (bank !== undefined) {
        equal(amended.bank(bank).key, key);
        equal(amended.refusal(bank, 0)?.code, suspended ? "suspended" : undefined);
      }
      deepEqual(amended.amendments, [signed]);
      return { digest: verifyAmendment(amended, signed), id: amended.id };
    });
    deepEqual(taken, expect, name);
  }
  for (const junk of [null, {}, { amendment: { network: network.id }, signatures: [null] }]) {
    deepEqual(
      outcome(() => network.amend(junk as never)),
      { error: "malformed" },
    );
  }
});

test("new keys", () => {
  const amended = Network.fromToml(read("network.toml"));
  for (const { signed } of cases("new-keys.jsonl")) amended.amend(signed);
  for (const { name, bytes, expect } of cases("new-key-proofs.jsonl"))
    deepEqual(
      outcome(() => verifyProof(amended, Buffer.from(bytes, "hex")) && { holds: true }),
      expect,
      name,
    );
  for (const { name, bytes, expect } of cases("holders.jsonl")) {
    const verdict = verifyProof(amended, Buffer.from(bytes, "hex"));
    deepEqual({ holder: verdict.verdict === "convicted" && verdict.holder }, expect, name);
  }
});

test("signatures", async () => {
  for (const { name, key, label, digest, signature, holds } of cases("signatures.jsonl")) {
    equal(signatureHolds(key, label, digest, signature), holds, `${name}: ${signature}`);
    claims.clear();
    equal(
      await quickly(() => signatureHolds(key, label, digest, signature)),
      holds,
      `quickly, ${name}: ${signature}`,
    );
  }
});

test("Merkle trees", () => {
  for (const { name, leaves, root, paths } of cases("merkle.jsonl")) {
    equal(treeRoot(leaves), root, name);
    for (const [index, path] of paths.entries())
      equal(pathRoot(decode(Path, hex.decode(path)), leaves[index]), root, name);
  }
});

test("payments are judged alike", () => {
  for (const { name, bytes, expect } of ["payments.jsonl", "format-1/payments.jsonl"].flatMap(cases)) {
    deepEqual(
      outcome(() => ({ id: verifyPayment(network, decode(Payment, hex.decode(bytes))) })),
      expect,
      name,
    );
  }
});

test("signing the same terms gives the same bytes", () => {
  for (const { name, bytes, terms, seed } of cases("payments.jsonl").filter(({ seed }) => seed)) {
    const payment = signPayment(network, new SecretKey(seed), {
      ...terms,
      offset: BigInt(terms.offset),
      amount: BigInt(terms.amount),
      format: 2,
      known: BigInt(terms.known),
      deadline: BigInt(terms.deadline),
      issuedAt: BigInt(terms.issued_at),
      reference: hex.decode(terms.reference),
      allowance: {
        ...terms.allowance,
        limit: BigInt(terms.allowance.limit),
        floor: BigInt(terms.allowance.floor),
        generation: BigInt(terms.allowance.generation),
      },
    });
    equal(hex.encode(encode(Payment, payment)), bytes, name);
  }
});

function summary(proved: Verdict): object {
  const { verdict } = proved;
  if (verdict === "convicted") return { verdict, validator: proved.validator, offence: proved.offence };
  if (verdict === "released") {
    const points = proved.points.map(({ start, end }) => ({ start: Number(start), end: Number(end) }));
    return { verdict: "releasable", account: proved.account, points };
  }
  const fate = { verdict, id: proved.id, round: proved.round, timestamp: number(proved.timestamp) };
  if (verdict === "dead") return { ...fate, shows_a_yes: proved.round > 0 || proved.rivals.length > 0 };
  return { ...fate, min: number(proved.sway.min), max: number(proved.sway.max) };
}

const judge = (bytes: string) => outcome(() => summary(verifyProof(network, hex.decode(bytes))));

test("receipts, proofs of death, releases and evidence", () => {
  for (const { name, bytes, expect } of ["proofs.jsonl", "packed.jsonl", "releases.jsonl"].flatMap(cases))
    deepEqual(judge(bytes), expect, name);
});

test("the platform's help changes no verdict, and nor does its absence", async (t) => {
  const files = ["proofs", "packed", "releases", "format-1/proofs", "format-1/packed"];
  for (const hasPlatform of [true, false]) {
    if (!hasPlatform) t.mock.method(crypto.subtle, "verify", () => Promise.reject(new Error("unsupported")));
    for (const { name, bytes } of files.flatMap((file) => cases(`${file}.jsonl`))) {
      claims.clear();
      const quick = await checkProof(network, hex.decode(bytes)).then(summary, ({ code }) => ({
        error: code,
      }));
      claims.clear();
      deepEqual(quick, judge(bytes), name);
    }
  }
});

test("parcels", () => {
  for (const { name, bytes, expect } of cases("parcels.jsonl")) {
    const parcel = decode(Parcel, hex.decode(bytes));
    const verify = () => verifyParcel(network, parcel, openParcel(network, parcel));
    deepEqual(
      outcome(() => verify().map(({ proof }) => judge(hex.encode(proof)))),
      expect,
      name,
    );
  }
});

test("proofs of format 1 keep their verdicts", () => {
  for (const { name, bytes, expect } of ["format-1/proofs.jsonl", "format-1/packed.jsonl"].flatMap(cases))
    deepEqual(
      Object.fromEntries(Object.entries(judge(bytes)).filter(([field]) => field in expect)),
      expect,
      name,
    );
});

test("a receipt with a bit changed, or cut short, is refused with a typed error", () => {
  const good = hex.decode(cases("proofs.jsonl").find(({ name }) => name.includes("both forms")).bytes);
  for (let at = 0; at < good.length; at += 5) {
    const changed = good.map((byte, index) => (index === at ? byte ^ (1 << (at % 8)) : byte));
    for (const bytes of [changed, good.subarray(0, at)])
      ok("error" in outcome(() => verifyProof(network, bytes)), `${at}`);
  }
});

test("bounds", () => {
  for (const { byzantine, omission, expect, ...given } of cases("bounds.jsonl")) {
    const votes = given.votes.map((vote: number | null) => (vote === null ? null : BigInt(vote)));
    const [quorum, heads] = [new Quorum(votes.length, byzantine, omission), given.heads.map(BigInt)];
    const { min, max } = quorum.sway(votes, heads);
    const times = { confirmed: quorum.confirmed(votes), min, max, past_perfect: quorum.pastPerfect(heads) };
    const plain = Object.entries(times).map(([name, time]) => [name, number(time)]);
    deepEqual({ quorum: quorum.size, ...Object.fromEntries(plain) }, expect);
  }
  equal(order({ min: 1n, max: 2n }, { min: 3n, max: null }), "before");
  equal(order({ min: 3n, max: null }, { min: 1n, max: 2n }), "after");
  equal(order({ min: 1n, max: 3n }, { min: 3n, max: 4n }), "concurrent");
});

test("a key that is logged shows no secret", () => {
  const key = SecretKey.generate();
  equal(JSON.stringify(key), JSON.stringify({ publicKey: key.publicKey }));
  ok(!/seed/i.test(inspect(key, { showHidden: true })));
});

test("bodies, plain and compact", () => {
  for (const { name, bytes, expect } of cases("bodies.jsonl")) {
    const payments = () => decode(Body, hex.decode(bytes)).map((it) => hex.encode(encode(Payment, it)));
    deepEqual(outcome(payments), expect.payments ?? expect, name);
  }
});
