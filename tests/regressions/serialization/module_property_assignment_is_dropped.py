# requires: CARAVEL_TORCH_TESTS
# marks: slow
# shared-cluster: 1
"""An assignment to a property of an installed module does not reach the task. Needs torch.

The control assigns in a setup function.
"""

import torch
from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client

import caravel


def read_backend_settings():
    return torch.backends.mkldnn.enabled, torch.backends.cudnn.deterministic


def configure_backends():
    torch.backends.mkldnn.enabled = False
    torch.backends.cudnn.deterministic = True


if IS_CONTROL:
    caravel.setup(configure_backends)
else:
    configure_backends()
expected = call_directly(read_backend_settings)
with start_value_client() as client:
    got = run_task(client, read_backend_settings)
exit_with_verdict(expected, got)
