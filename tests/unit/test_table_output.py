"""The commands' tables in a pipe."""

from caravel.cli.output import print_table


def test_piped_table_has_one_aligned_line_for_each_row(capsys, monkeypatch):
    monkeypatch.setattr("rich.console.Console.is_terminal", False)
    long_text = "x" * 20_000
    print_table(["NAME", "RUNS", "DETAIL"], [("洪水図", 12, long_text), ("[b]", None, "")])
    assert [line.rstrip() for line in capsys.readouterr().out.splitlines()] == [
        "NAME    RUNS  DETAIL",
        f"洪水図  12    {long_text}",
        "[b]     -",
    ]
