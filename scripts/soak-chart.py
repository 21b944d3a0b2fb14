#!/usr/bin/env python3
"""Draws one validator's samples from soak.sh: soak-chart.py runs/soak/samples.tsv validator-0 > journal/charts/soak.svg"""
import csv
import sys

PANELS = [
    ("process_resident_memory_bytes", "Resident memory, MB", 1e6),
    ("go_goroutines", "Goroutines", 1),
    ("process_open_fds", "Open files", 1),
    ("belay_index_disk_bytes", "Log index on disk, MB", 1e6),
    ("belay_log_bytes", "the agreed log, MB", 1e6),
    ("log_folder_bytes", "the log's whole folder, MB", 1e6),
]
COLUMNS, WIDTH, HEIGHT = 3, 280, 150
LEFT, RIGHT, TOP, BOTTOM = 44, 268, 28, 126


def panel(rows, column, title, unit):
    points = [(int(row["seconds"]) / 60, float(row[column] or 0) / unit) for row in rows]
    minutes, most = points[-1][0], max(value for _, value in points)
    line = " ".join(
        f"{LEFT + (RIGHT - LEFT) * at / minutes:.1f},{BOTTOM - (BOTTOM - TOP) * value / most:.1f}" for at, value in points
    )
    return f"""<text x="{LEFT}" y="16" font-weight="bold">{title}</text>
<path d="M{LEFT} {TOP}V{BOTTOM}H{RIGHT}" fill="none" stroke="#999"/>
<polyline points="{line}" fill="none" stroke="#1565c0"/>
<text x="{LEFT}" y="{BOTTOM + 14}">0</text>
<g text-anchor="end"><text x="{LEFT - 4}" y="{TOP + 4}">{most:.3g}</text><text x="{LEFT - 4}" y="{BOTTOM}">0</text>
<text x="{RIGHT}" y="{BOTTOM + 14}">{minutes:.0f} min</text></g>"""


def main(path, validator):
    with open(path) as samples:
        rows = [row for row in csv.DictReader(samples, delimiter="\t") if row["validator"] == validator]
    size = f'width="{COLUMNS * WIDTH}" height="{len(PANELS) // COLUMNS * HEIGHT}"'
    print(f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="11">')
    print(f'<rect {size} fill="white"/>')
    for i, spec in enumerate(PANELS):
        print(f'<g transform="translate({i % COLUMNS * WIDTH} {i // COLUMNS * HEIGHT})">{panel(rows, *spec)}</g>')
    print("</svg>")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
