# requires: CARAVEL_TORCH_TESTS
# marks: slow
"""`predict.map(tiles, model=model)` copies and uploads the model once for each tensor of `tiles`.

The control passes the tiles as NumPy arrays.
"""

import psutil
import torch
from _support import IS_CONTROL, exit_with_verdict, start_value_client

import caravel

TIMEOUT_S = 120
TILE_COUNT = 40
MAX_COPY_COUNT = 10


@caravel.task
def predict(tile, model):
    with torch.no_grad():
        return round(float(model(torch.as_tensor(tile)).sum()), 2)


model = torch.nn.Linear(2048, 2048).eval()
model_size = model.weight.nbytes
tiles = [torch.rand(2048) for _ in range(TILE_COUNT)]
if IS_CONTROL:
    tiles = [tile.numpy().copy() for tile in tiles]
with start_value_client() as client:
    initial_size = psutil.Process().memory_info().rss
    nodes = predict.map(tiles, model=model)
    copy_count = (psutil.Process().memory_info().rss - initial_size) // model_size
    result_count = len(client.submit(nodes[:2]).result(timeout=TIMEOUT_S))
print(f"the client's memory grew by {copy_count=} models for {TILE_COUNT=}")
exit_with_verdict((2, True), (result_count, copy_count <= MAX_COPY_COUNT))
