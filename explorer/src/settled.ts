// What a chain of statements has settled. An archive knows of no statement, so the treasurer gives the page their files.

import { type Network, readStatement, type Statement, TallylineError } from "@tallyline/sdk";

/** The sum of statements 0 to `number`. */
export interface Settled {
  number: number;
  hash: string;
  /** Each bank's net position in them, in decimal, by the bank's index. */
  net: Record<string, string>;
}

const MAX_FILE_BYTES = 256 << 20;

async function read(network: Network, file: File): Promise<Statement> {
  let statement: Statement;
  try {
    statement = readStatement(file.size <= MAX_FILE_BYTES ? await file.text() : "");
  } catch (error) {
    const isChanged = error instanceof TallylineError && error.code === "changed_statement";
    throw new Error(
      isChanged ? `${file.name} was changed: ${error.message}.` : `${file.name} is not a statement.`,
    );
  }
  if (statement.cut.network !== network.id)
    throw new Error(`${file.name} is a statement of another network.`);
  return statement;
}

/** Adds the statements that follow `settled`. If statement 0 is among the files, the sum starts again. */
export async function withStatements(
  network: Network,
  settled: Settled | undefined,
  files: File[],
): Promise<Settled | undefined> {
  const statements = await Promise.all(files.map((file) => read(network, file)));
  let sum = statements.some(({ number }) => number === 0) ? undefined : settled;
  for (const { number, hash, previous, positions } of statements.sort((a, b) => a.number - b.number)) {
    const next = sum ? sum.number + 1 : 0;
    if (number < next) continue;
    if (number > next) throw new Error(`Statement ${next} is missing: choose every statement from it on.`);
    if (sum && previous !== sum.hash)
      throw new Error(`Statement ${number} follows another statement ${sum.number}: choose its whole chain.`);
    const net = { ...sum?.net };
    for (const position of positions)
      net[position.bank] = String(BigInt(net[position.bank] ?? 0) + BigInt(position.net));
    sum = { number, hash, net };
  }
  return sum;
}

export const remembered = (network: Network): Settled | undefined =>
  JSON.parse(localStorage.getItem(`${network.id}/settled`) ?? "null") ?? undefined;

export const remember = (network: Network, settled: Settled | undefined): void =>
  localStorage.setItem(`${network.id}/settled`, JSON.stringify(settled ?? null));
