# requires: CARAVEL_TORCH_TESTS
# marks: slow
"""K10, N188, N314 to N317 and N336: tensors differ from those of the direct call.

With --control, the task writes to a view that is also a global.
"""

from _cases import run_programs

PROGRAMS = {
    "torch": """
        import os, threading
        import torch
        def check_call(label, function, *args):
            node = caravel.task(function, retries=0).bind(*args)
            got = get_call_outcome(lambda: [client.submit(node).result(TIMEOUT_S), caravel.run_sequential(node)])
            report_case(label, [function(*args)] * 2, got, allows_refusal=False)

        IMAGE = torch.zeros(3, 4)
        RED_BAND = IMAGE[0]
        def fill_band(band):
            (RED_BAND if IS_CONTROL else band).add_(1)
            return IMAGE.sum().item()
        check_call("N188 argument and global", fill_band, IMAGE[0])
        def fill_image(arguments):
            arguments["image"].add_(1)
            return RED_BAND.tolist()
        check_call("N188 base of a global", fill_image, {"image": IMAGE})
        nodes = caravel.task(fill_band).map(list(IMAGE))
        report_case("N188 tasks are isolated", [IMAGE.sum().item() + 4] * 3, client.submit(nodes).result(), False)
        def submit_band(index):
            run = client.submit(caravel.task(fill_band).bind(IMAGE[index]), idempotency_key="band")
            return run.id
        got = [get_call_outcome(lambda: submit_band(index)) for index in (0, 0, 1)]
        report_case("N188 key", [True, True], [got[0] == got[1], got[2].startswith("IdempotencyKeyError")])
        def fill_row(row, column):
            row.add_(1)
            return column.tolist()
        for dtype in torch.float32, torch.int64:
            grid = torch.zeros(2, 2, dtype=dtype)
            check_call("N188 two arguments", fill_row, grid[0], grid[:, 0])

        for length in 4, 100_000:
            line = torch.zeros(length)
            check_call("N642 overlapping slices", fill_row, line[:2], line[1:3])
            check_call("N642 slices in one argument", lambda pair: fill_row(*pair), [line[:2], line[1:3]])
            check_call("N642 a slice and its base", lambda *pair: sum(fill_row(*pair)), line[:2], line)
            check_call("N642 disjoint slices", fill_row, line[:2], line[2:4])
        weights = torch.ones(4, 2, requires_grad=True)
        check_call("N642 slice of a parameter", lambda row: (row.requires_grad, row.tolist()), weights[1])

        import numpy as np
        def create_views(length):
            pixels, tensor = np.zeros((3, length)), torch.zeros(length)
            return [(pixels, torch.from_numpy(pixels)[1]), (tensor.numpy(), tensor), (np.ones(2), torch.ones(2))]
        def fill_views(pairs=None):
            for array, tensor in (pairs := pairs or PAIRS):
                array += 1
                tensor *= 3
            return [(float(array.sum()), tensor.sum().item()) for array, tensor in pairs]
        for length in 2, 100_000:
            PAIRS = create_views(length)
            for _ in range(2):
                check_call("K10 from_numpy in globals", fill_views)
                check_call("K10 from_numpy in an argument", fill_views, pairs := create_views(length))
                for pair in create_views(length):
                    check_call("K10 from_numpy in two arguments", lambda *pair: fill_views([pair]), *pair)
            nodes = caravel.task(fill_views).map([caravel.task(create_views).bind(length)] * 2 + [pairs] * 4)
            expected = [fill_views(create_views(length))] * 2 + [fill_views(pairs)] * 4
            report_case("K10 from_numpy in several tasks", expected, client.submit(nodes).result(), False)

        def add_hook(model, resource):
            model.weight.register_hook(lambda gradient: resource and None)
            return model
        def predict_values(model):
            return model(torch.ones(2)).tolist()
        def predict_global():
            return predict_values(HOOKED)
        def train_model(model):
            model(torch.ones(2)).sum().backward()
        for resource in threading.Lock(), (x for x in "ab"), open(os.devnull, "w"):
            HOOKED = add_hook(torch.nn.Linear(2, 1), resource)
            check_call("N316 global", predict_global)
            for _ in range(3):
                check_call("N316 changed argument", predict_values, HOOKED)
                HOOKED.weight.data.add_(1)
        error = get_call_outcome(client.submit(caravel.task(train_model, retries=0).bind(HOOKED)).result)
        report_case("N316 backward names the hook", True, "reached the hook add_hook" in str(error))
        def create_model():
            return add_hook(torch.nn.Linear(2, 1), threading.Lock())
        model = get_call_outcome(client.submit(caravel.task(create_model).bind()).result)
        report_case("N316 output", "Linear", type(model).__name__)

        def remove_hooks(model):
            for handle in HANDLES:
                handle.remove()
            (output := model(torch.ones(2))).sum().backward()
            return output.tolist(), model.weight.grad.tolist()
        model = torch.nn.Linear(2, 1)
        HANDLES = model.weight.register_hook(lambda x: x * 0), model.register_forward_hook(lambda *x: x[2] * 2)
        check_call("N336 global handles", remove_hooks, model)

        @caravel.setup
        def load_model():
            global MODEL
            torch.manual_seed(0)
            MODEL = torch.nn.Linear(2, 1)
        def describe_modes(weights):
            tensors = MODEL.weight, IMAGE, weights, torch.ones(1)
            modes = torch.is_grad_enabled(), torch.is_autocast_enabled("cpu"), torch.is_autocast_cache_enabled()
            return [(x.is_inference(), x.device.type) for x in tensors], modes
        def bind_without_modes(weights):
            with torch.inference_mode(False), torch.device("cpu"), torch.autocast("cpu", enabled=False):
                return caravel.task(describe_modes).bind(weights)
        weights = torch.ones(2)
        with torch.inference_mode(), torch.device("meta"), torch.autocast("cpu"):
            check_call("N314 and N317 modes", describe_modes, weights)
            got = client.submit(caravel.task(bind_without_modes).bind(weights)).result(TIMEOUT_S)
        report_case("N314 returned graph", describe_modes(weights), got)
    """,
}

if __name__ == "__main__":
    run_programs(PROGRAMS, slots=1)
