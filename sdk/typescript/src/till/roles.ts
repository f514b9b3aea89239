// Which of a till's sources sends proofs, and which are read at all. Nothing here does I/O.

import { isMajority } from "../client/poll.js";

/** How long the source of proofs has to bring a payment that another source has named. */
export const GRACE_MS = 200;
/** The same if an archive has named it. A delivery node first waits for the gateway, and then fetches it for all its clients. */
const ARCHIVE_GRACE_MS = 800;
/**
 * The least time between two changes of the lead. Changing places takes new connections. Overloaded nodes, which are each late in
 * turn, must not get a storm of those.
 */
const LEAST_TURN_MS = 2000;

/** An archive, or one of the two lanes to delivery nodes. A lane moves on when its node fails. */
export interface Source {
  readonly isArchive: boolean;
  url: string;
  /** Every payment before it has been taken. */
  cursor: string;
  /** A stream is `level` once it has been read to its end, and `down` from a failure until the next answer. */
  state: "closed" | "open" | "level" | "down";
  /** What its last page said. */
  hasMore?: boolean;
  /** Whether some stream of its has been level. */
  wasRead?: boolean;
  /** Whether it has been level, with no break in the till's hearing since. */
  isRead?: boolean;
  /** How many of its streams have failed since one was level. */
  failures?: number;
}

export class Roles {
  readonly lanes: Source[];
  readonly archives: Source[];
  /** Counts the reasons to read the archives out of turn. */
  summons = 0;
  #leadNode: Source | undefined;
  #leadArchive: Source | undefined;
  #changedAt = -Infinity;

  /** `nodes` are in the order in which this account tries them. */
  constructor(
    private readonly nodes: readonly string[],
    archives: readonly string[],
  ) {
    const source =
      (isArchive: boolean) =>
      (url: string): Source => ({ isArchive, url, cursor: "", state: "closed" });
    this.lanes = nodes.slice(0, 2).map(source(false));
    this.archives = archives.map(source(true));
    this.#leadNode = this.lanes[0];
    this.#leadArchive = this.archives[Math.floor(Math.random() * archives.length)];
  }

  /** The source that is asked for proofs. */
  get lead(): Source | undefined {
    return this.#hasNode ? this.#leadNode : this.#leadArchive;
  }

  /**
   * Whether this archive's stream stays open. None does while two delivery nodes can check each other, and a lane first tries every
   * node that it can have. The last node is then checked by the till's first archive that answers, so that each archive gets only its
   * share of the tills.
   */
  holds(url: string): boolean {
    const first = this.archives.indexOf(this.#leadArchive as Source);
    const inTurn = [...this.archives.slice(first), ...this.archives.slice(0, first)];
    const checks = inTurn.find((it) => it.url === url || it.state !== "down")?.url === url;
    const isStranded = this.lanes.some(({ failures = 0 }) => failures >= this.nodes.length);
    return this.lanes.length < 2 || !this.#hasNode || (isStranded && checks);
  }

  get isCutOff(): boolean {
    return !this.#hasNode && this.archives.every(({ state }) => state === "down");
  }

  /** Whether the till has taken all that a majority of the archives had, and has gone on hearing since. */
  get isAbreast(): boolean {
    return isMajority(this.archives.filter((it) => it.isRead).length, this.archives.length);
  }

  /** The URL of the node whose late proofs this source is to send. */
  hedgedBy(source: Source): string | undefined {
    return source.isArchive || source === this.#leadNode ? undefined : this.#leadNode?.url;
  }

  /** Whether payments still come while this lane has no stream. */
  canSpare(lane: Source): boolean {
    return this.lanes.some((other) => other !== lane && other.state === "level");
  }

  /** How long a payment that this source names is left for another to bring. */
  graceMs(source: Source): number {
    if (this.lead === source || (this.lead?.state !== "open" && this.lead?.state !== "level")) return 0;
    return source.isArchive && source.wasRead && !this.holds(source.url) ? ARCHIVE_GRACE_MS : GRACE_MS;
  }

  handleState(source: Source, state: Source["state"]): void {
    const wasDeaf = this.#isDeaf;
    source.failures = state === "level" ? 0 : (source.failures ?? 0) + Number(state === "down");
    source.state = state;
    if (state === "level") source.wasRead = source.isRead = true;
    if (this.#isDeaf) for (const archive of this.archives) archive.isRead = false;
    else if (wasDeaf && !source.isArchive) this.summons++;
  }

  /** This source has left something out. Unless the other lane has gone on, only the archives have it. */
  handleGap(source: Source): void {
    this.summons++;
    for (const archive of this.archives)
      archive.isRead &&= this.canSpare(source) || archive.state === "level";
  }

  /** This source has proved a payment that the lead had not brought in time. */
  handleOvertaking(source: Source, nowMs: number): void {
    if (source === this.#leadNode || source === this.#leadArchive || nowMs < this.#changedAt + LEAST_TURN_MS)
      return;
    this.#changedAt = nowMs;
    if (source.isArchive) this.#leadArchive = source;
    else this.#leadNode = source;
  }

  isAway(lane: Source): boolean {
    return this.nodes.indexOf(lane.url) > 1;
  }

  /** Puts a lane on the next node, or the first, that the other lane does not have. */
  move(lane: Source, to: "next" | "first"): void {
    const from = to === "next" ? this.nodes.indexOf(lane.url) + 1 : 0;
    const isFree = (url: string) => this.lanes.every((other) => other === lane || other.url !== url);
    [lane.url, lane.cursor] = [[...this.nodes.slice(from), ...this.nodes].find(isFree) ?? lane.url, ""];
  }

  get #isDeaf(): boolean {
    return !this.#hasNode && this.archives.every(({ state }) => state !== "level");
  }

  get #hasNode(): boolean {
    return this.lanes.some(({ state }) => state !== "down");
  }
}
