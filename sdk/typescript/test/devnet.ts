// A real network of real processes, for this package's tests and the explorer's.

import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import {
  accountOf,
  BankOperator,
  call,
  type Journal,
  Network,
  type Outcome,
  SecretKey,
  Wallet,
  type WalletOptions,
} from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";
import { hash, struct, u16, u64 } from "../src/protocol/codec.js";
import { type Payment, paymentId, signatureHash } from "../src/protocol/payment.js";
import type { Endorsement } from "../src/protocol/receipt.js";
import { digest } from "../src/protocol/signature.js";
import { bundleRoot, stampLeaf } from "../src/protocol/vote.js";

const root = fileURLToPath(new URL("../../..", import.meta.url));
export const TALLYLINE =
  process.env.TALLYLINE_PROGRAM ?? resolve(root, process.env.CARGO_TARGET_DIR ?? "target", "debug/tallyline");

const MAX_DEPOSIT = 2n ** 48n;

/** Long, because these tests are about answers and the machine may be busy. */
export const PATIENCE_MS = 120_000;

/** A time that is promised. It is judged only by `npm run test:timed`, which needs the machine to itself. Other runs allow `otherwiseMs`. */
export const promisedMs = (ms: number, otherwiseMs = PATIENCE_MS) => (process.env.TIMED ? ms : otherwiseMs);

export async function eventually(what: string, holds: () => unknown): Promise<void> {
  for (const deadline = Date.now() + PATIENCE_MS; !(await holds()); await sleep(50)) {
    if (Date.now() > deadline) throw new Error(`never happened: ${what}`);
  }
}

/** Does some work with the machine's clock a day ahead, so that a wallet's checkup is due. No payment could be dated by it. */
export async function aDayLater<T>(t: TestContext, work: () => Promise<T>): Promise<T> {
  const { now } = Date;
  const { mock } = t.mock.method(Date, "now", () => now() + 86_400_000);
  return work().finally(() => mock.restore());
}

/** On a busy machine an order may outlast the bank's patience, and is then to be repeated. */
const unlessLasting = (error: { retry?: boolean }) => (error.retry ? false : Promise.reject(error));

export class Devnet {
  readonly network: Network;
  readonly #wallets: Wallet[] = [];

  private constructor(
    readonly dir: string,
    private readonly child: ChildProcess,
  ) {
    this.network = Network.fromToml(readFileSync(join(dir, "network.toml"), "utf8"));
  }

  static async start(...options: string[]): Promise<Devnet> {
    if (!existsSync(TALLYLINE)) throw new Error("run `cargo build` first");
    const dir = mkdtempSync(join(tmpdir(), "tallyline-sdk-"));
    const child = spawn(TALLYLINE, ["devnet", "--dir", dir, ...options], { stdio: "ignore" });
    process.once("exit", () => child.kill());
    await eventually(
      "the devnet is ready",
      () => child.exitCode !== null || existsSync(join(dir, "devnet.json")),
    );
    if (child.exitCode !== null) throw new Error(`the devnet did not start; see ${dir}/logs`);
    return new Devnet(dir, child);
  }

  node(role: string, index: number): { pid: number; http: string; argv: string[] } {
    const { nodes } = JSON.parse(readFileSync(join(this.dir, "devnet.json"), "utf8"));
    return nodes.find((node: { role: string; index: number }) => node.role === role && node.index === index);
  }

  /** Freezes some nodes for as long as `work` takes. */
  async pausing<T>(role: string, indexes: number[], work: () => Promise<T>): Promise<T> {
    const pids = indexes.map((index) => this.node(role, index).pid);
    for (const pid of pids) process.kill(pid, "SIGSTOP");
    try {
      return await work();
    } finally {
      for (const pid of pids) process.kill(pid, "SIGCONT");
    }
  }

  /** The token of a bank's operator. */
  token(bank: number): string {
    return readFileSync(join(this.dir, `keys/bank-${bank}.token`), "utf8").trim();
  }

  /** A new key, with money at a bank. */
  async customer(deposit = 1000n, index = 0): Promise<SecretKey> {
    const key = SecretKey.generate();
    const bank = new BankOperator(this.network, this.token(index));
    const account = accountOf(index, key.publicKey);
    await eventually("the account is open", () => bank.openAccount(account).catch(unlessLasting));
    for (let left = deposit; left > 0n; left -= MAX_DEPOSIT) {
      const [name, amount] = [
        left === deposit ? "first" : `last-${left}`,
        left < MAX_DEPOSIT ? left : MAX_DEPOSIT,
      ];
      await eventually("it has money", () => bank.deposit(account, name, amount).catch(unlessLasting));
    }
    return key;
  }

  /** Gives bank 0 an order about an account, until it is in effect. A change replaces the account's present generation. */
  async order(method: string, path: string, body?: object): Promise<void> {
    const token = this.token(0);
    const insist = async (path: string, request: object) => {
      let generation: unknown;
      await eventually("the bank has answered", async () => {
        const url = this.node("bank", 0).http;
        const answer = call<{ generation: string }>(url, `/v1/accounts/${path}`, { ...request, token });
        generation = await answer.then((it) => it.generation, unlessLasting);
        return generation !== false;
      });
      return generation;
    };
    const [account = "", what = ""] = path.split("/");
    if (["signer", "daily-limit"].includes(what) || (what === "frozen" && method === "DELETE")) {
      path += `?replaces=${await insist(`${account}?fresh=false`, {})}`;
    }
    await insist(path, { method, body });
  }

  /** Votes that are in no log. */
  hiddenVotes(payment: Payment, validators: number[]): Endorsement {
    const place = { signatureHash: signatureHash(payment), path: { index: 0, count: 1, siblings: [] } };
    const bundle = bundleRoot(paymentId(this.network, payment.terms), place);
    const Signed = struct({ network: hash, validator: u16, sequence: u64, timestamp: u64, leaf: hash });
    const votes = validators.map((validator) => {
      const file = readFileSync(join(this.dir, `keys/validator-${validator}.key`), "utf8");
      const key = new SecretKey(/signing = "(\w+)"/.exec(file)?.[1] ?? "");
      const position = { validator, sequence: 0n, timestamp: 1n };
      const ballot = { round: 0, exclusions: new Uint8Array(), noes: new Uint8Array(), firstYes: [] };
      const signed = { network: this.network.id, ...position, leaf: stampLeaf({ bundle, ballot }) };
      const signature = key.sign("tl/vote", digest("tl/vote", Signed, signed));
      return { ...position, ballot, proof: { kind: "signed", signature } as const };
    });
    return { payment, parts: [{ place, votes }] };
  }

  /** Resolves once every archive has the payment's receipt. */
  async archived(id: string): Promise<void> {
    for (const { http } of this.network.archives)
      await eventually("the archive has it", () =>
        call(http, `/v1/payments/${id}/receipt`).catch(() => null),
      );
  }

  journal(name: string): Promise<FileJournal> {
    return FileJournal.open(join(this.dir, `${name}.journal`));
  }

  async wallet(key: SecretKey, options: Partial<WalletOptions> = {}): Promise<Wallet> {
    const journal = options.journal ?? (await this.journal(key.publicKey));
    const wallet = await Wallet.open({ network: this.network, key, bank: 0, ...options, journal });
    this.#wallets.push(wallet);
    return wallet;
  }

  async stop(): Promise<void> {
    await Promise.all(this.#wallets.map((wallet) => wallet.close()));
    this.child.kill();
    await once(this.child, "exit");
    rmSync(this.dir, { recursive: true });
  }
}

export const stranger = () => accountOf(1, SecretKey.generate().publicKey);

/** A journal in memory. Any prefix of its lines is a snapshot that shows no sign of being one. */
export const inMemory = (lines: string[] = []): Journal => ({
  read: async () => [...lines],
  append: async (line) => void lines.push(line),
  close: async () => {},
});

/** A paid outcome's only payment, or the only one that has not gone back. */
export function saleOf(outcome: Outcome, price = 100n): string | undefined {
  const all = outcome.state === "paid" ? outcome.payments : [];
  const [only, other] = all.length > 1 ? all.filter((it) => it.returned !== price) : all;
  return other ? undefined : only?.id;
}
