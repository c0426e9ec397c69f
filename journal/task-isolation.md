# Keeping the cluster secret from task code

## Problem

A user's credential must not act as a worker or replica. But tasks ran under the worker's account, so
one line of task code could read `cluster.toml` or the worker's memory.

## Options

| Option | Verdict |
|---|---|
| Landlock | Only a fallback, see below. Its rules are an allow-list, so denying `./.caravel` means allowing each sibling. A file created later in the project directory would be unreadable. |
| A second account for executors | Not built. It needs privileges, so it cannot be the default, and the worker could not signal its executors. |
| `PR_SET_DUMPABLE` in the nodes | It protects memory and no file. The namespaces make it unnecessary. |
| A mount namespace for the fork server | Chosen. It needs no privilege, and nothing runs per task or per executor. |

An ordinary account also enters a user namespace, which fails the ptrace check for `/proc/PID/mem` and
`/proc/PID/root`. Root does not, because it would lose access to other accounts' files; it drops three
capabilities instead. That stops a mistake, not a malicious task, which can still read the disk device.

## What the first design missed

- A worker starts its own fork server if the shared one dies, and a task can kill the shared one. So the
  isolation is part of `start_fork_server`, as a script that precedes the `exec`.
- A mount on a file is detached when another namespace replaces the file, which `caravel shard replace`
  does. Only a mount on the directory lasts. But `LocalCluster(directory=".")` may hold the tasks' own
  files, so by default only the directories that Caravel names are hidden as a whole.
- The spill directory stays writable, so a link there could make the worker read the secret for the task.
  Workers open spill files with `O_NOFOLLOW`.
- A working directory inside the hidden one still refers to the covered directory.

Refusing to start without namespaces would break every worker in a default Docker container, so only
the systemd unit requires them.

## Where namespaces are refused

| Option | Verdict |
|---|---|
| Mode 000 or deletion after the nodes have read the file | Not built. The owner can change the mode back, and a restarted node and every command need the file. |
| A seccomp notifier that checks each `open` | Not built. It costs a round trip per call, and the path can change after the check. |
| Landlock everywhere | Not chosen. With `./.caravel` or a temporary cluster, tasks could create no file in the project directory or in `/tmp`. |
| Landlock if the hidden paths are in `/var/lib` or `/run`, or isolation is `required` | Chosen. That is the layout of the systemd units and of container secrets. |

`/etc` is not in the list: a rule belongs to an inode, so a replaced `resolv.conf` would be unreadable. The
ruleset handles `REFER`, because Landlock otherwise refuses every rename between directories.

## A cluster in a project directory on such a host

Release 0.2.0 only printed a warning there, and `caravel up` not even that. The secret matters only to
someone who does not have it, so the operator's own tasks need no isolation.

| Option | Verdict |
|---|---|
| Move the secret to `~/.local/state`, under Landlock | Not built. Tasks could use no new entry of the home directory, and a copy of `cluster.toml` would no longer be a credential. |
| Refuse `user issue` while an exposed worker is registered, and such workers while users exist | Not built. Only shard 0 knows the users, and a worker that is cut off from it gets tasks from other shards and from peers. |
| Switch a worker to Landlock at the first task of a user | Not built. The operator's writes to the project directory would start to fail at a different time on each worker. |
| The leader marks the templates of a run whose submitter has an issued credential, and an exposed executor refuses them | Chosen. The check is at the point of execution, so it has no race, and a retry keeps the mark. It adds one byte to a spec. |

A directory that the user named had a second leak, on every host: `caravel shard replace` renamed a new
file over `cluster.toml`, which detached its mount. A write in place would keep the mount but is not
atomic. `RENAME_EXCHANGE` with a second hidden file is both. No write method covers an operator's editor,
so the executor also checks those files before each task of a user. A task that is already running at
that time is not covered; hiding the whole directory is.

## Check

`tests/integration/test_task_isolation.py` covers these cases. Under systemd 252 with the shipped units
and the account `caravel`, a task saw only `workers/` in `/var/lib/caravel`, had no capabilities, could
not unmount the directory, and got `EACCES` for the memory and root of every process but the executors.

## Modes and later mounts

Two leaks remained. A root task's `chmod` on a hidden file reached the `/dev/null` that covers it, so that
mount is now read-only. And Landlock has no right for `chmod` or `chown`.

| Option where no mount hides the secret | Verdict |
|---|---|
| A seccomp filter for `chmod` | Not built. It cannot see the path, and tasks need `chmod` for their own files. |
| A check after each task | Not built. The secret stays readable while the task runs, and every task pays for the `stat` calls. |
| The launcher watches the paths with inotify and restores them | Chosen. It costs nothing per task. Another account that polls can still open the file in between. |

Landlock ignores the rule of a directory that a later mount covers, and a private mount does not reach the fork
server's namespace. A ruleset cannot be extended, so the launcher watches the mount table and restarts the fork
server, but only for a mount that it lacks: hosts mount `/run/user/*` at each login, and a restart loses all templates.
