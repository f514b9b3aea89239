// A new till's backlog in Node and in Chromium, with any number of validators. It signs the votes itself, with the keys of a devnet
// that need not be running, and leaves out the network. Its payers' and banks' signatures are false, since a till takes a quorum's word for those.
//
//   npx tsx sdk/typescript/bench/scripted-till.ts FOLDER SALES SALES_A_BUNDLE BUNDLES_A_SEAL

import { randomBytes } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { accountOf, encode, Network, SecretKey } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";
import { WHOLE_YES } from "../src/protocol/ballot.js";
import { hash, struct, u32, u64 } from "../src/protocol/codec.js";
import { treePath, treeRoot } from "../src/protocol/merkle.js";
import { Certificates, Page, type Parcel, Placed } from "../src/protocol/parcel.js";
import { paymentId, signatureHash, signPayment } from "../src/protocol/payment.js";
import { makeRequest } from "../src/protocol/request.js";
import { digest } from "../src/protocol/signature.js";
import { gap, stampLeaf } from "../src/protocol/vote.js";
import { timeBacklog } from "./backlog.js";
import { inChromium } from "./chromium.js";

/** A bundle is filled up to so many with other shops' payments. */
const BUNDLE = 32;
const PAGE_BYTES = 1 << 20;

const [folder = "", ...numbers] = process.argv.slice(2);
const [sales = 0, perBundle = 1, perSeal = 1] = numbers.map(Number);
const networkFile = readFileSync(`${folder}/network.toml`, "utf8");
const [network, payer, random] = [
  Network.fromToml(networkFile),
  SecretKey.generate(),
  () => randomBytes(32).toString("hex"),
];
const [account, requestSecret, time] = [
  accountOf(0, random()),
  random(),
  BigInt(Date.now() - 600_000) * 1000n,
];
const keys = Array.from({ length: network.quorum.size }, (_, at) => {
  const file = readFileSync(`${folder}/keys/validator-${at}.key`, "utf8");
  return new SecretKey(/signing = "(\w+)"/.exec(file)?.[1] ?? "");
});
const Leaf = struct({ id: hash, signature: hash, padding: hash });
const Header = struct({
  network: hash,
  validator: u32,
  sequence: u64,
  timestamp: u64,
  previous: hash,
  stamps: hash,
  gap,
});

/** Each is by another customer, and nine requests in ten could have been given up. */
function sale(number: number) {
  const name = {
    stem: `order-${number}`,
    expiresAt: time + 60_000_000n - BigInt(number % 10 > 0),
    lifetimeS: 300,
  };
  const [{ reference, amount }, offset] = [makeRequest(requestSecret, account, 250n, name), BigInt(number)];
  const allowance = {
    limit: 10n ** 9n,
    floor: 0n,
    signer: null,
    generation: 0n,
    term: 0,
    signature: random() + random(),
  };
  const payment = signPayment(network, payer, {
    ...{
      format: 2,
      network: network.tag,
      payer: accountOf(0, random()),
      payee: account,
      offset,
      amount,
      known: offset,
    },
    ...{ issuedAt: time, deadline: name.expiresAt, run: null, salt: random().slice(32), allowance },
    reference: new TextEncoder().encode(reference),
  });
  const [id, signature] = [paymentId(network, payment.terms), signatureHash(payment).slice(0, 64)];
  return { payment, leaf: digest("tl/leaf/pay", Leaf, { id, signature, padding: "00".repeat(32) }) };
}

/** The parcels under one seal of each validator. Each has the bundles in another order, as real ones do. */
function sealed(first: number): Parcel[] {
  const bundles = Array.from({ length: perSeal }, (_, at) => {
    const own = Array.from({ length: perBundle }, (_, index) => sale(first + at * perBundle + index));
    const leaves = Array.from(
      { length: Math.max(BUNDLE, perBundle) },
      (_, index) => own[index]?.leaf ?? random(),
    );
    const payments = own.map(({ payment }, index) => {
      const place = { signatureHash: signatureHash(payment), path: treePath(leaves, index) };
      return encode(Placed, { payment, places: [{ certificate: 0, place }] });
    });
    const bundle = treeRoot(leaves);
    return { bundle, payments, leaf: stampLeaf({ bundle, ballot: WHOLE_YES }) };
  });
  const seals = keys.map((key, validator) => {
    const leaves = bundles.map(({ leaf }) => leaf).sort(() => Math.random() - 0.5);
    const header = {
      validator,
      sequence: BigInt(first),
      timestamp: time + BigInt(validator),
      previous: random(),
      gap: null,
    };
    const signed = digest("tl/seal", Header, { ...header, network: network.id, stamps: treeRoot(leaves) });
    return { ...header, leaves, signature: key.sign("tl/seal", signed) };
  });
  return bundles.map(({ bundle, payments, leaf }) => {
    const votes = seals.map((seal) => {
      const proof = {
        ...seal,
        kind: "sealed",
        path: treePath(seal.leaves, seal.leaves.indexOf(leaf)),
      } as const;
      return { ...seal, ballot: WHOLE_YES, proof };
    });
    return { certificates: encode(Certificates, [{ bundle, votes }]), payments };
  });
}

const [parcels, frames] = [[] as Parcel[], [] as Uint8Array[]];
for (let first = 0; first < sales; first += perBundle * perSeal) parcels.push(...sealed(first));
const parcelBytes = (parcels[0]?.certificates.length ?? 0) + 600 * perBundle;
while (parcels.length > 0) {
  const some = parcels.splice(0, Math.min(1024 / perBundle, PAGE_BYTES / parcelBytes));
  const page = encode(Page, { parcels: some, ids: [], cursor: "", more: parcels.length > 0, gap: false });
  frames.push(Buffer.from(page.length.toString(16).padStart(8, "0"), "hex"), page);
}
const [backlog, pages] = [
  { networkFile, account, requestSecret, sales },
  new Uint8Array(Buffer.concat(frames)),
];
const rate = (ms: number) => `${((1000 * sales) / ms).toFixed(0)} a second`;
const [scratch, cpu] = [mkdtempSync(`${folder}/sdk-`), process.cpuUsage()];
const ms = await timeBacklog(backlog, pages, await FileJournal.open(`${scratch}/till`));
const { user, system } = process.cpuUsage(cpu);
rmSync(scratch, { recursive: true });
console.log(
  `${(pages.length / sales).toFixed(0)} bytes a sale. Node: ${rate(ms)}, ${((user + system) / sales).toFixed(0)} µs of CPU each`,
);
const inPage = `fetch("/data").then((it) => it.bytes()).then((it) => bench.timeBacklog(${JSON.stringify(backlog)}, it))`;
console.log(
  `Chromium, with a journal that saves nothing: ${rate(await inChromium("backlog.ts", inPage, pages))}`,
);
