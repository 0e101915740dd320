package dev.tallow.rpc.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.tallow.common.work.MemberReport;
import dev.tallow.common.work.SpeedMeter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MemberViewTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "f");

  /** Each member's path is its name. */
  private static MemberView createView(
      String self, List<String> names, Set<String> silentNames, Map<String, Double> slowSpeeds) {
    return MemberView.of(
        self,
        silentNames,
        Maps.toMap(names, name -> name),
        Maps.transformValues(
            slowSpeeds,
            speed ->
                new MemberReport(
                    new SpeedMeter.Measurement(speed, Map.of()),
                    0,
                    new MemberReport.Slowdown(0, speed, "cause"))));
  }

  @Test
  void allMembersExcludeTheSameSlowestThird() {
    Map<String, Double> speeds = Map.of("a", 0.5, "b", 0.1, "c", 0.4, "d", 0.4, "e", 0.5, "f", 0.5);
    for (String self : NAMES) {
      MemberView view = createView(self, NAMES, Set.of(), speeds);
      assertThat(view.listSlowMembers()).containsExactly("b", "c");
      assertThat(view.members()).containsExactly("a", "d", "e", "f");
    }
  }

  @Test
  void slowMemberTakesTheWorkOfTheLastOtherOne() {
    MemberView view = createView("a", List.of("a", "b"), Set.of("b"), Map.of("a", 0.1));
    assertThat(view.members()).containsExactly("a");
    assertThat(view.listStalls()).isEmpty();
  }

  @Test
  void slowMemberStaysSlowWhileItIsSilent() {
    MemberView view = createView("a", NAMES, Set.of("b", "c"), Map.of("b", 0.1));
    assertThat(view.listSlowMembers()).containsExactly("b");
    assertThat(view.members()).containsExactly("a", "d", "e", "f");
  }
}
