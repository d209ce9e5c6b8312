import { createElement, createTruncationNote, getElement, type Severity, updateContent } from "./dom.js";
import { formatCount } from "./format.js";
import { createViewButton, showView } from "./view.js";

/** A larger range puts several partitions in a cell, which takes the color of the worst: no failure is hidden. */
const MAX_CELL_COUNT = 2500;
const MAX_CELL_PIXELS = 36;
const MAP_HEIGHT_PIXELS = 260;
const MAX_LISTED_PARTITION_COUNT = 12;

/** Indexed by the PartitionHealth value. A cell of several partitions shows the highest. */
const HEALTH_LEVELS: { label: string; severity: Severity }[] = [
  { label: "unknown", severity: "absent" },
  { label: "healthy", severity: "healthy" },
  { label: "moving", severity: "moving" },
  { label: "under-replicated", severity: "degraded" },
  { label: "no primary", severity: "failing" },
  { label: "no quorum", severity: "unavailable" },
  { label: "read-only", severity: "failing" },
];
const FIRST_UNHEALTHY_LEVEL = 3;

/** The half-open range [start, end) of positions in the order of the hash ranges. */
interface IndexRange {
  start: number;
  end: number;
}

/** Draws the health of a table's partitions. A click zooms into a cell, or selects its only partition. */
export class PartitionMap {
  readonly #canvas = getElement<HTMLCanvasElement>("map");
  #health: Uint8Array = new Uint8Array();
  /** The index of the partition at each position. It is empty for a table without a split. */
  #indexes: number[] = [];
  #emptyCaption = "";
  #zoom: IndexRange | undefined;

  constructor() {
    this.#canvas.addEventListener("click", (event) => {
      const range = this.#findRange(event);
      if (range && range.end - range.start === 1) showView({ partition: String(this.#getIndex(range.start)) });
      else if (range) this.setZoom(range);
    });
    this.#canvas.addEventListener("mousemove", (event) => {
      const range = this.#findRange(event);
      this.#canvas.title = range ? `${this.#formatRange(range)}: ${this.#getWorstLevel(range)?.label}` : "";
    });
    getElement("zoom-out").addEventListener("click", () => this.setZoom(undefined));
    window.addEventListener("resize", () => this.#drawCells());
  }

  setZoom(range: IndexRange | undefined): void {
    this.#zoom = range;
    this.#drawCells();
  }

  /** Shows caption in place of a map. */
  clearHealth(caption: string): void {
    this.#emptyCaption = caption;
    this.setHealth(new Uint8Array());
    updateContent("legend");
  }

  setHealth(health: Uint8Array, indexes: number[] = []): void {
    if (health.length !== this.#health.length) this.#zoom = undefined;
    this.#health = health;
    this.#indexes = indexes;
    const levels = HEALTH_LEVELS.map((level) => ({ ...level, indexes: [] as number[] }));
    for (const [position, value] of health.entries()) levels[value]?.indexes.push(this.#getIndex(position));
    updateContent(
      "legend",
      ...levels
        .slice(1)
        .map((level) =>
          createElement("span", `badge ${level.severity}`, `${formatCount(level.indexes.length)} ${level.label}`),
        ),
    );
    const buttons = levels
      .slice(FIRST_UNHEALTHY_LEVEL)
      .reverse()
      .flatMap((level) =>
        level.indexes
          .slice(0, MAX_LISTED_PARTITION_COUNT)
          .map((index) => createViewButton(`badge ${level.severity}`, { partition: String(index) }, String(index))),
      );
    updateContent(
      "unhealthy",
      buttons.length > 0 ? "Worst first:" : "",
      ...buttons.slice(0, MAX_LISTED_PARTITION_COUNT),
      createTruncationNote(
        "partitions",
        MAX_LISTED_PARTITION_COUNT,
        health.filter((value) => value >= FIRST_UNHEALTHY_LEVEL).length,
      ),
    );
    this.#drawCells();
  }

  #computeLayout() {
    const visible = this.#zoom ?? { start: 0, end: this.#health.length };
    const partitionsPerCell = Math.max(Math.ceil((visible.end - visible.start) / MAX_CELL_COUNT), 1);
    const cellCount = Math.ceil((visible.end - visible.start) / partitionsPerCell);
    const width = Math.max(this.#canvas.clientWidth, MAX_CELL_PIXELS);
    const cellPixels = Math.min(Math.floor(Math.sqrt((width * MAP_HEIGHT_PIXELS) / cellCount)), MAX_CELL_PIXELS);
    const getCellRange = (cell: number): IndexRange => {
      const start = visible.start + cell * partitionsPerCell;
      return { start, end: Math.min(start + partitionsPerCell, visible.end) };
    };
    return {
      visible,
      partitionsPerCell,
      cellCount,
      width,
      cellPixels,
      columnCount: Math.floor(width / cellPixels),
      getCellRange,
    };
  }

  #findRange(event: MouseEvent): IndexRange | undefined {
    const { cellCount, cellPixels, columnCount, getCellRange } = this.#computeLayout();
    const column = Math.floor(event.offsetX / cellPixels);
    const cell = Math.floor(event.offsetY / cellPixels) * columnCount + column;
    return column < columnCount && cell < cellCount ? getCellRange(cell) : undefined;
  }

  #getWorstLevel({ start, end }: IndexRange) {
    return HEALTH_LEVELS[this.#health.subarray(start, end).reduce((worst, value) => Math.max(worst, value), 0)];
  }

  #drawCells(): void {
    const { visible, partitionsPerCell, cellCount, width, cellPixels, columnCount, getCellRange } =
      this.#computeLayout();
    this.#canvas.width = width * devicePixelRatio;
    this.#canvas.height = Math.max(Math.ceil(cellCount / columnCount), 1) * cellPixels * devicePixelRatio;
    const context = this.#canvas.getContext("2d");
    if (!context) return;
    context.scale(devicePixelRatio, devicePixelRatio);
    const style = getComputedStyle(this.#canvas);
    const side = cellPixels - (cellPixels > 12 ? 2 : 1);
    for (let cell = 0; cell < cellCount; cell++) {
      context.fillStyle = style.getPropertyValue(`--${this.#getWorstLevel(getCellRange(cell))?.severity ?? "absent"}`);
      context.fillRect((cell % columnCount) * cellPixels, Math.floor(cell / columnCount) * cellPixels, side, side);
    }
    const hint =
      partitionsPerCell > 1
        ? `A cell shows the worst of ${partitionsPerCell}; click it to zoom.`
        : "Click one for details.";
    updateContent("map-caption", cellCount > 0 ? `${this.#formatRange(visible)}. ${hint}` : this.#emptyCaption);
    getElement("zoom-out").hidden = !this.#zoom;
  }

  #getIndex(position: number): number {
    return this.#indexes[position] ?? position;
  }

  #formatRange({ start, end }: IndexRange): string {
    const [first, last] = [this.#getIndex(start), this.#getIndex(end - 1)];
    if (end - start === 1) return `Partition ${first}`;
    if (this.#indexes.length === 0) return `Partitions ${first} to ${last}`;
    return `${formatCount(end - start)} partitions in hash order, from ${first} to ${last}`;
  }
}
