package dev.tallow.common.format;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.AccessorNamingStrategy;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.DefaultAccessorNamingStrategy;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.lang.reflect.RecordComponent;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes Jackson serialize a record by its components only, and find the subtypes of a sealed
 * interface without an annotation that lists them.
 */
public final class RecordModule extends SimpleModule {
  private static final long serialVersionUID = 1L;

  public RecordModule() {
    addAbstractTypeMapping(Set.class, LinkedHashSet.class);
  }

  @Override
  public void setupModule(SetupContext context) {
    super.setupModule(context);
    context.appendAnnotationIntrospector(new SealedSubtypes());
    context.<ObjectMapper>getOwner().setAccessorNaming(new NamingProvider());
  }

  private static final class SealedSubtypes extends NopAnnotationIntrospector {
    private static final long serialVersionUID = 1L;

    @Override
    public @Nullable List<NamedType> findSubtypes(Annotated annotated) {
      if (!(annotated instanceof AnnotatedClass) || !annotated.getRawType().isSealed()) {
        return null;
      }
      return Stream.of(annotated.getRawType().getPermittedSubclasses())
          .map(NamedType::new)
          .toList();
    }
  }

  private static final class NamingProvider extends DefaultAccessorNamingStrategy.Provider {
    private static final long serialVersionUID = 1L;

    @Override
    public AccessorNamingStrategy forRecord(MapperConfig<?> config, AnnotatedClass type) {
      return new ComponentNaming(
          Stream.of(type.getRawType().getRecordComponents())
              .map(RecordComponent::getName)
              .collect(Collectors.toSet()));
    }
  }

  private static final class ComponentNaming extends AccessorNamingStrategy {
    private final Set<String> componentNames;

    ComponentNaming(Set<String> componentNames) {
      this.componentNames = componentNames;
    }

    @Override
    public @Nullable String findNameForRegularGetter(AnnotatedMethod method, String name) {
      return componentNames.contains(name) ? name : null;
    }

    @Override
    public @Nullable String findNameForIsGetter(AnnotatedMethod method, String name) {
      return null;
    }

    @Override
    public @Nullable String findNameForMutator(AnnotatedMethod method, String name) {
      return null;
    }

    @Override
    public String modifyFieldName(AnnotatedField field, String name) {
      return name;
    }
  }
}
