"""Load tiles on CPUs and segment their water with a U-Net, on a GPU if there is one.

Usage: python examples/segment_tiles.py DIRECTORY [--tile-count N] [--tile-size N]

It writes synthetic tiles, trains the network in one run, and segments the tiles in a second.
Only the workers of the pool `gpu` need PyTorch.
"""

import argparse
import io
from pathlib import Path

import numpy as np

import caravel

BAND_COUNT = 4
# Digital numbers of blue, green, red and near-infrared, for land and for water.
SPECTRA = np.array([[900, 1100, 1200, 2600], [800, 900, 700, 500]])
NOISE = 900  # So high that a threshold on single pixels gets one in ten wrong.
TRAINING_SIZE = 64
GPU_OPTIONS = {"pool": "gpu", "resources": {"gpu": 1}}


def generate_tile(seed: int, size: int) -> tuple[np.ndarray, np.ndarray]:
    """Return the bands and the true water mask."""
    generator = np.random.default_rng(seed)
    rows, columns = np.ogrid[:size, :size]
    waves = generator.uniform(-0.08, 0.08, (4, 2))
    is_water = sum(np.sin(x * rows + y * columns + seed) for x, y in waves) > 0.5
    noise = generator.standard_normal((size, size, BAND_COUNT), np.float32) * NOISE
    bands = (SPECTRA[is_water.astype(int)] + noise).clip(0).astype(np.int16)
    return np.moveaxis(bands, -1, 0).copy(), is_water


@caravel.task
def write_tile(path: Path, seed: int, size: int) -> Path:
    bands, is_water = generate_tile(seed, size)
    with caravel.write_atomically(path) as temporary_path, open(temporary_path, "wb") as file:
        np.savez_compressed(file, bands=bands, is_water=is_water)
    return path


def build_network(width: int):
    import torch
    from torch import nn

    def build_block(input_count: int, output_count: int) -> nn.Module:
        return nn.Sequential(
            *(nn.Conv2d(input_count, output_count, 3, padding=1), nn.ReLU()),
            *(nn.Conv2d(output_count, output_count, 3, padding=1), nn.ReLU()),
        )

    class UNet(nn.Module):
        def __init__(self) -> None:
            super().__init__()
            self.encoder = build_block(BAND_COUNT, width)
            self.middle = build_block(width, 2 * width)
            self.decoder = build_block(3 * width, width)
            self.head = nn.Conv2d(width, 1, 1)

        def forward(self, bands: torch.Tensor) -> torch.Tensor:
            fine = self.encoder(bands.to(self.head.weight) / 1000 - 1)
            coarse = self.middle(nn.functional.max_pool2d(fine, 2))
            coarse = nn.functional.interpolate(coarse, scale_factor=2)
            return self.head(self.decoder(torch.cat([fine, coarse], 1)))[:, 0]

    return UNet().to("cuda" if torch.cuda.is_available() else "cpu")


@caravel.task(**GPU_OPTIONS)
def train_network(width: int, step_count: int = 100) -> bytes:
    import torch

    torch.manual_seed(0)
    network = build_network(width)
    optimizer = torch.optim.Adam(network.parameters(), 0.03 / width)
    for step in range(step_count):
        bands, is_water = map(torch.from_numpy, generate_tile(10**6 + step, TRAINING_SIZE))
        logits = network(bands[None])[0]
        optimizer.zero_grad()
        torch.nn.functional.binary_cross_entropy_with_logits(logits, is_water.to(logits)).backward()
        optimizer.step()
    torch.save(network.state_dict(), file := io.BytesIO())
    return file.getvalue()


def define_model(weights_path: Path, width: int) -> None:
    @caravel.setup(in_client=False)
    def load_model() -> None:
        global MODEL
        import torch

        MODEL = build_network(width).requires_grad_(False)
        MODEL.load_state_dict(torch.load(weights_path))
        if torch.cuda.is_available():
            MODEL.to(torch.bfloat16, memory_format=torch.channels_last)


@caravel.task
def load_tile(path: Path) -> np.ndarray:
    return np.load(path)["bands"]


@caravel.task(**GPU_OPTIONS)
def segment_tiles(tiles: list[np.ndarray]) -> np.ndarray:
    import torch

    device = MODEL.head.weight.device
    masks = [MODEL(torch.from_numpy(tile).to(device)[None])[0] > 0 for tile in tiles]
    return torch.stack(masks).cpu().numpy()


@caravel.task
def measure_accuracy(masks: np.ndarray, paths: list[Path]) -> float:
    return float(np.mean(masks == [np.load(path)["is_water"] for path in paths]))


def prepare_files(
    client: caravel.Client, directory: Path, tile_count: int, tile_size: int, width: int
) -> list[Path]:
    """Write the tiles and the weights, and return the tiles' paths."""
    directory.mkdir(parents=True, exist_ok=True)
    paths = [directory / f"tile-{index}.npz" for index in range(tile_count)]
    tiles = write_tile.map(paths, range(tile_count), size=tile_size)
    paths, weights = client.submit([tiles, train_network.bind(width)]).result()
    (directory / "weights.pt").write_bytes(weights)
    define_model(directory / "weights.pt", width)
    return paths


def build_accuracies(paths: list[Path], batch_size: int) -> list[caravel.Node]:
    batches = [paths[start : start + batch_size] for start in range(0, len(paths), batch_size)]
    return [measure_accuracy.bind(segment_tiles.bind(load_tile.map(x)), x) for x in batches]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--tile-count", type=int, default=16)
    parser.add_argument("--tile-size", type=int, default=256, help="an even number of pixels")
    parser.add_argument("--batch-size", type=int, default=4, help="tiles per GPU task")
    parser.add_argument("--width", type=int, default=8, help="channels of the first layer")
    options = parser.parse_args()
    with caravel.LocalCluster(workers=2) as cluster, cluster.connect() as client:
        cluster.add_worker(slots=1, **GPU_OPTIONS)
        sizes = options.tile_count, options.tile_size, options.width
        paths = prepare_files(client, options.directory, *sizes)
        accuracies = client.submit(build_accuracies(paths, options.batch_size)).result()
    print(f"{len(paths)} tiles, {np.mean(accuracies):.1%} of the pixels correct")


if __name__ == "__main__":
    main()
