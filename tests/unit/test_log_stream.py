from caravel.client.log_stream import LogStream
from caravel.protocol.client_messages import LogPage, TaskLog


def follow_texts(*running_texts, final_text):
    stream = LogStream()
    pages = [LogPage([], [TaskLog(0, "task", text)], False) for text in running_texts]
    pages.append(LogPage([TaskLog(0, "task", final_text)], [], True))
    return [log.text for page in pages for log in stream.select_new_logs(page)]


def test_incomplete_line_waits_for_its_end():
    assert follow_texts("é\nb", "é\nb", "é\nbc\nd", final_text="é\nbc\nd") == ["é\n", "bc\n", "d"]


def test_lines_continue_after_the_worker_has_omitted_the_middle():
    texts = "a\nb\nc\n", "a\n\n[2 bytes omitted]\nc\nd\n"
    final_text = "a\n\n[8 bytes omitted]\nf\ng\n"
    assert follow_texts(*texts, final_text=final_text) == ["a\nb\nc\n", "d\n", final_text[2:]]


def test_new_attempt_after_a_lost_worker_is_shown_whole():
    assert follow_texts("host 1\n", final_text="host 2\nend\n") == ["host 1\n", "host 2\nend\n"]
