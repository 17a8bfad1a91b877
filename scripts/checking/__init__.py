"""What the check scripts share: the stages of both gates, the result cache and the build's data."""

import os
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = ROOT_DIRECTORY / "build" / "release"
CPU_COUNT = len(os.sched_getaffinity(0))
