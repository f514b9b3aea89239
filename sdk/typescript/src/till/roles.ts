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
  /**
   * A stream is `level` once it has been read to its end, and `down` from a failure until the next answer. A delivery node
   * is `waiting` instead if it says that it waits for the archives. All tills hear that at once, so it sends none to them yet.
   */
  state: "closed" | "open" | "level" | "down" | "waiting";
  /** When it was first found waiting, if it has not been level since. */
  waitingSinceMs?: number;
  /** Whether it has left something out since an archive was last read. */
  hasGap?: boolean;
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

  /** `nodes` are in the order in which this account tries them. One that has been waiting for `patienceMs` counts as down. */
  constructor(
    private readonly nodes: readonly string[],
    archives: readonly string[],
    private readonly patienceMs = Infinity,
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
    const checks = this.archivesInTurn.find((it) => it.url === url || it.state !== "down")?.url === url;
    const isStranded = this.lanes.some(({ failures = 0 }) => failures >= this.nodes.length);
    const down = this.archives.filter(({ state }) => state === "down");
    const isLeft = isMajority(down.length, this.archives.length) && down.every((it) => it.url !== url);
    return (
      this.lanes.length < 2 ||
      this.lanes.every(({ state }) => state === "down") ||
      (!this.#hasNode && isLeft) ||
      (isStranded && checks)
    );
  }

  get archivesInTurn(): Source[] {
    const first = this.archives.indexOf(this.#leadArchive as Source);
    return [...this.archives.slice(first), ...this.archives.slice(0, first)];
  }

  /** Whether this source's stream is to carry proofs. A mere visit to an archive is not opened again for that. */
  proves(source: Source): boolean {
    return this.lead === source && (!source.isArchive || this.holds(source.url));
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

  handleState(source: Source, found: Source["state"], nowMs = performance.now()): void {
    const wasDeaf = this.#isDeaf;
    if (found === "waiting") source.waitingSinceMs ??= nowMs;
    if (found === "level") source.waitingSinceMs = undefined;
    // Most archives may be dead, and then only those that are left can deliver.
    const state = nowMs >= (source.waitingSinceMs ?? Infinity) + this.patienceMs ? "down" : found;
    if (state === "level" && source.isArchive) for (const lane of this.lanes) lane.hasGap = false;
    source.failures =
      state === "level" || state === "waiting" ? 0 : (source.failures ?? 0) + Number(state === "down");
    source.state = state;
    if (state === "level") source.wasRead = source.isRead = true;
    if (this.#isDeaf) for (const archive of this.archives) archive.isRead = false;
    else if (wasDeaf && !source.isArchive) this.summons++;
  }

  /**
   * This source has left something out. Unless the other lane has gone on, only the archives have it. If it has, they are left to their
   * turns, since all the tills of a node that comes back get here at once.
   */
  handleGap(source: Source): void {
    source.hasGap = true;
    if (source.isArchive || !this.canSpare(source) || this.lanes.every((it) => it.hasGap)) this.summons++;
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
    return this.lanes.some(({ state }) => state !== "down" && state !== "waiting");
  }
}
