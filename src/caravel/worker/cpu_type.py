"""Identifies the kernels that numerical libraries select here. Their results differ in rounding."""

import os
import platform
import re
from pathlib import Path

import xxhash

_FEATURE_PATTERN = re.compile(r"\b(?:GenuineIntel|AuthenticAMD|(?:sse|avx|fma|amx|asimd|sve)\w*)")
# With these, an operator overrides the selection of NumPy, OpenBLAS, MKL, PyTorch or oneDNN.
_OVERRIDE_VARIABLES = (
    "NPY_DISABLE_CPU_FEATURES",
    "NPY_ENABLE_CPU_FEATURES",
    "OPENBLAS_CORETYPE",
    "MKL_CBWR",
    "MKL_ENABLE_INSTRUCTIONS",
    "ATEN_CPU_CAPABILITY",
    "ONEDNN_MAX_CPU_ISA",
)


def compute_cpu_type() -> str:
    features = sorted(set(_FEATURE_PATTERN.findall(Path("/proc/cpuinfo").read_text())))
    description = platform.machine(), features, list(map(os.environ.get, _OVERRIDE_VARIABLES))
    return xxhash.xxh32_hexdigest(ascii(description).encode())[:4]
