# requires: CARAVEL_TORCH_TESTS
# marks: slow
"""Another user cannot read a shared tensor that has a gradient or `grad_fn`, is uint16 or sparse.

docs/security.md allows PyTorch tensors. With --control, the reader sets CARAVEL_TRUSTED_USERS.

Requires PyTorch.
"""

import os

import torch
from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel


@caravel.task
def create_tensor(case):
    if case == "prediction":
        return torch.nn.Linear(2, 2)(torch.ones(2))
    if case == "gradient":
        (weights := torch.ones(2, requires_grad=True)).sum().backward()
        return weights
    return torch.ones(2, dtype=torch.uint16) if case == "uint16" else torch.eye(2).to_sparse()


if __name__ == "__main__":
    if IS_CONTROL:
        os.environ["CARAVEL_TRUSTED_USERS"] = "ada"
    refused_cases = []
    with start_multi_user_cluster(workers=1) as (cluster, directory):
        paths = [issue_user_file(cluster, directory, name) for name in ("ada", "bob")]
        with caravel.connect(paths[0]) as owner, caravel.connect(paths[1]) as reader:
            for case in "prediction", "gradient", "uint16", "sparse":
                (run := owner.submit(create_tensor.bind(case), shared=True)).result(timeout=120)
                try:
                    reader.get_run(run.id).result(timeout=60)
                except caravel.SerializationError:
                    refused_cases.append(case)
    exit_with_verdict("no refusal", refused_cases, not refused_cases)
